#!/bin/bash
for f in "$@"; do
  for m in 2 3; do for s in 25 52 79 106 133; do
    (env SHORT=1 MODE=$m $f timeout 40 build/pagepool-sim-links --first $s --seeds 1 2>&1 | grep 'drain  ' | sed -E 's/ +[0-9]+ drain .*\| +/ | /' | sed "s/^/$m.$s /" | awk '{o=$1":"; for(i=2;$i!="|";i++) o=o" "$i+0; print o" ="$(i+3)";"}') &
  done; done | sort | xargs echo "$f"
done
