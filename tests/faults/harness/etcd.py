"""The keys of a pool's etcd, read and put back as when its machines return to a snapshot."""

import http.client
import json
import ssl
import tomllib
from base64 import b64encode
from pathlib import Path

from tests.faults.harness.pool import Json, Pool
from tests.faults.harness.waiting import PATIENCE, require

ALL_KEYS = {"key": b64encode(b"pagepool/").decode(), "range_end": b64encode(b"pagepool0").decode()}


def post(pool: Pool, call: str, request: Json) -> Json:
    member = tomllib.loads((pool.site.folder / "pool.toml").read_text())["directory"][0]
    tls = Path(member["etcd_data"]) / "tls"
    context = ssl.create_default_context(cafile=tls / "ca.pem")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(tls / "cert.pem", tls / "key.pem")
    connection = http.client.HTTPSConnection(member["etcd_client"], timeout=PATIENCE, context=context)
    connection.request("POST", f"/v3/kv/{call}", json.dumps(request))
    reply = connection.getresponse()
    require(reply.status == 200, f"etcd answers {call} with {reply.status}")
    return dict(json.load(reply))


def read_keys(pool: Pool) -> list[Json]:
    found = post(pool, "range", ALL_KEYS)["kvs"]
    return [{"key": one["key"], "value": one.get("value", "")} for one in found]


def put_back(pool: Pool, keys: list[Json]) -> None:
    post(pool, "deleterange", ALL_KEYS)
    for one in keys:
        post(pool, "put", one)
