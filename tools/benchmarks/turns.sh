# Trial only. Each call runs the next of its arguments' cases.
n=$(cat /tmp/turns-n 2>/dev/null || echo 0); echo $((n+1)) >/tmp/turns-n; shift $n; set -- $1
export TURNS=$(mktemp -d) VARIANT=$1 VARIANTS=$2
python3 tools/benchmarks/bench_tarnby.py --guests 2 --shard-pages $3 --parts replace others 2>&1 | tail -8 | grep -v '^shape\|^direct\|^guests\|^valid\|^false' | sed 's/tarnby_minutes.*copies_per_s//;s/, valid.*//;s/p99_//g'
python3 tools/benchmarks/turns.py $4 $5
