"""A program built with the last release must work with this library, or be refused by the loader."""

import json
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from tests.upgrade.builds import LIBRARY, RELEASE_0_3_0, ROOT, base_commit, build_of

Node = dict[str, Any]

# Programs built with two layouts of Options ask for these, so the loader must refuse them.
WITHDRAWN = {"_ZN8pagepool6ClientC1ERKNS_7OptionsE@@PAGEPOOL_0",
             "_ZN8pagepool6ClientC2ERKNS_7OptionsE@@PAGEPOOL_0"}
# Nor may a program that names no input get a table. So nothing can reach abandon().
WITHDRAWN |= {f"{symbol}@@PAGEPOOL_0" for symbol in (
    "pagepool_table_create", "pagepool_table_open",
    "_ZN8pagepool9HashTable6createESt17basic_string_viewIcSt11char_traitsIcEE"
    "RKNS_10TableShapeERKNS_7OptionsE",
    "_ZN8pagepool9HashTable6createESt10shared_ptrINS_9PageArrayEERKNS_10TableShapeE",
    "_ZN8pagepool9HashTable4openESt17basic_string_viewIcSt11char_traitsIcEERKNS_7OptionsE",
    "_ZN8pagepool9HashTable4openESt10shared_ptrINS_9PageArrayEE",
    "_ZN8pagepool9HashTable6Writer7abandonEv")}
# It gave the position unasked, so nothing showed that a program had ignored it.
WITHDRAWN.add("pagepool_writer_open@@PAGEPOOL_0")
WITHDRAWN_CALLS = {"pagepool_table_create", "pagepool_table_open", "pagepool::HashTable::create",
                   "pagepool::HashTable::open", "pagepool::Writer::abandon", "pagepool_writer_open"}


def declarations(include: Path) -> list[Node]:
    source = "".join(f"#include <pagepool/{header.name}>\n" for header in sorted(include.glob("pagepool/*")))
    dump = subprocess.run(["clang++-22", "-std=c++20", "-fsyntax-only", f"-I{include}", "-xc++", "-",
                           "-Xclang", "-ast-dump=json", "-Xclang", "-ast-dump-filter=pagepool"],
                          input=source, stdout=subprocess.PIPE, text=True, check=True).stdout
    return list(json.loads("[" + dump.replace("\n}\n{", "},{") + "]"))


def value_of(node: Node) -> str:
    return str(node.get("value") or "".join(value_of(part) for part in node.get("inner", [])))


def facts_in(node: Node, scope: str = "") -> Iterator[str]:
    """What a compiled program relies on."""
    name = scope + node.get("name", "")
    parts = node.get("inner", [])
    if node["kind"] == "FunctionDecl" and not node.get("inline"):
        yield f"{name} is {node['type']['qualType']}"
    elif node["kind"] == "EnumDecl":
        constants = [part for part in parts if part["kind"] == "EnumConstantDecl"]
        yield from (f"{name} has {part['name']} at {value_of(part) or place}"
                    for place, part in enumerate(constants))
    elif node["kind"] == "CXXMethodDecl" and not node.get("isImplicit"):
        yield f"{name} is {node['type']['qualType']}"
    elif node["kind"] in ("NamespaceDecl", "ClassTemplateDecl", "CXXRecordDecl"):
        if node.get("completeDefinition"):
            layout = [part for part in parts if part["kind"] == "FieldDecl" or part.get("virtual")]
            yield f"{name} holds " + "; ".join(f"{part['type']['qualType']} {part.get('name', '')}"
                                               for part in node.get("bases", []) + layout)
        for part in parts:
            yield from facts_in(part, name + "::")


def facts_of(tree: Path) -> set[str]:
    return {fact for node in declarations(tree / "include") for fact in facts_in(node)}


def symbols_of(build: Path) -> set[str]:
    return set(subprocess.check_output(["nm", "-Dj", "--defined-only", build / LIBRARY], text=True).split())


def main(build: Path) -> int:
    release = build_of(base_commit(), build)
    facts, symbols = facts_of(ROOT), symbols_of(build)
    faults = [f"no longer true: {fact}" for fact in facts_of(release) - facts
              if fact.split()[0] not in WITHDRAWN_CALLS]
    faults += [f"no longer exported: {symbol}" for symbol in symbols_of(release) - symbols - WITHDRAWN]
    faults += [f"still exported: {symbol}" for symbol in symbols & WITHDRAWN]
    if not any("Options holds" in fact for fact in facts_of(build_of(RELEASE_0_3_0, build)) - facts):
        faults.append("this check misses the field that Options has gained since 0.3.0")
    print(*sorted(faults) or [f"The binary interface is kept: {len(facts)} declarations."], sep="\n")
    return 1 if faults else 0


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]).resolve()))
