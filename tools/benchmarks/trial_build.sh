set -e
make packages-faults some JOBS=32 TARGETS='pagepool one_clock peers' >/tmp/tail-build.log 2>&1 || { tail -30 /tmp/tail-build.log; exit 1; }
g++ -O2 -std=c++20 tools/benchmarks/trace_report.cpp -o build/trace_report
