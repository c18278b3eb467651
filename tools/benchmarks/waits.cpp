// Trial only: charges the waits of the accesses near p99 to what the threads on their way were doing.
// waits FOLDER < lines of "label first_ns last_ns servers"
#include <bits/stdc++.h>
#include "../../src/base/trace.h"
using namespace pagepool::trace;
using namespace std;
struct Send { int64_t start, end; uint64_t bytes; };
struct Thread { string name; vector<int64_t> times; vector<uint8_t> states; unordered_map<uint64_t, vector<Send>> sends; };
struct Hop { int64_t time, rx; uint64_t conn, got; int thread; bool access, parked; };
struct Done { int64_t began, end; uint64_t key; bool writes; };
const char* kNames[] = {"poll", "sleep", "off", "acc", "cin", "cout", "small", "ping", "oth", "turn"};
vector<Thread> threads;
using Bill = map<string, double>;
void charge(Bill& bill, int index, int64_t from, int64_t to) {
  Thread& t = threads[index];
  if (to <= from) return;
  if (t.name[0] != 's') { bill[t.name] += to - from; return; }
  size_t i = upper_bound(t.times.begin(), t.times.end(), from) - t.times.begin();
  double sums[2][kStates]{};
  for (i = i ? i - 1 : 0; i + 1 < t.times.size() && t.times[i] < to; ++i)
    sums[t.states[i] > kOff && t.times[i + 1] - t.times[i] > 200'000][t.states[i]] += min(to, t.times[i + 1]) - max(from, t.times[i]);
  for (int l : {0, 1}) for (int s = 0; s < kStates; ++s) if (sums[l][s]) bill[(l ? "L" : "") + string(kNames[s])] += sums[l][s];
}
void show(const Bill& bill, double unit, double least) {
  vector<pair<double, string>> all;
  for (auto& [name, sum] : bill) all.push_back({-sum / unit, name});
  sort(all.begin(), all.end());
  for (auto& [sum, name] : all) if (-sum >= least) printf(" %s%.0f", name.c_str(), -sum);
}
int main(int, char** argv) {
  unordered_map<uint64_t, vector<Hop>> hops;
  map<pair<uint64_t, uint64_t>, uint64_t> keys;
  vector<pair<uint64_t, Hop>> answers;
  vector<Done> done;
  for (auto& file : filesystem::directory_iterator(argv[1])) {
    auto* log = (Event*)mmap(nullptr, kEvents * sizeof(Event), PROT_READ, MAP_SHARED, open(file.path().c_str(), O_RDONLY), 0);
    if (log[0].time < 1000) continue;
    const int index = threads.size();
    Thread& t = threads.emplace_back(Thread{file.path().stem()});
    unordered_map<uint64_t, pair<int64_t, uint64_t>> got;
    uint64_t conn = 0, key = 0;
    for (int64_t i = 8; i <= log[0].time; ++i) {
      const Event e = log[i];
      const uint64_t arg = e.arg;
      const auto enter = [&](int state) { t.times.push_back(max(e.time, t.times.empty() ? 0 : t.times.back())); t.states.push_back(state); };
      const auto hop = [&] { return Hop{e.time, got[conn].first, conn, got[conn].second, index, e.kind == kHopAccess, false}; };
      if (e.kind < kStates) enter(e.kind);
      else if (t.times.empty()) continue;
      else if (e.kind == kRecv || e.kind == kSend) enter(kOther), conn = arg;
      else if (e.kind == kAs) t.states.back() = arg;
      else if (e.kind == kSent) t.sends[conn].push_back({t.times.back(), e.time, arg});
      else if (e.kind == kGot) got[conn] = {e.time, arg};
      else if (e.kind == kConn) conn = arg;
      else if (e.kind == kHopAccess || e.kind == kHopPeer) hops[key = arg].push_back(hop());
      else if (e.kind == kHopTag && conn) keys[{conn, arg}] = key;
      else if (e.kind == kHopAnswer && conn) answers.push_back({arg, hop()});
      else if (e.kind == kPark && !hops[key].empty()) hops[key].back().parked = true;
      else if (e.kind == kDone && log[i - 1].kind == kBegan) done.push_back({log[i - 1].time, e.time, arg, log[i - 1].arg != 0});
    }
  }
  for (auto& [tag, hop] : answers) if (auto it = keys.find({hop.conn, tag}); it != keys.end()) hops[it->second].push_back(hop);
  struct Window { int64_t first, last; string servers; };
  vector<string> labels;
  map<string, vector<Window>> windows;
  string label;
  for (Window w; cin >> label >> w.first >> w.last >> w.servers; windows[label].push_back(w))
    if (!windows.count(label)) labels.push_back(label);
  for (const string& label : labels) {
    vector<pair<Done, vector<Hop>>> all;
    for (const Done& d : done) for (const Window& w : windows[label]) {
      if (d.began < w.first || d.began > w.last) continue;
      vector<Hop> path;
      bool counts = w.servers == "all";
      for (const Hop& hop : hops[d.key]) if (hop.time >= d.began && hop.time <= d.end)
        path.push_back(hop), counts |= w.servers.find(threads[hop.thread].name) != string::npos;
      ranges::sort(path, {}, &Hop::time);
      if (counts && path.size() > 1) all.push_back({d, path});
    }
    if (all.size() < 200) { puts(""); continue; }
    ranges::sort(all, {}, [](auto& each) { return each.first.end - each.first.began; });
    Bill bill, where;
    double near_time = 0, near_count = 0, near_span = 0, all_time = 0, all_count = 0;
    double n = 0, writes = 0, redirected = 0;
    for (size_t i = all.size() * 0.98; i < all.size() * 0.997; ++i, ++n) {
      auto& [d, path] = all[i];
      writes += d.writes;
      redirected += ranges::count_if(path, [](auto& hop) { return hop.access && hop.conn; }) > 1;
      bill["agent"] += path[0].time - d.began + d.end - path.back().time;
      for (size_t h = 0; h + 1 < path.size(); ++h) {
        const Hop &a = path[h], &b = path[h + 1];
        if (!b.conn || a.parked) { bill[a.parked ? "park" : "retry"] += b.time - a.time; continue; }
        auto& sends = threads[a.thread].sends[b.conn];
        auto own = ranges::lower_bound(sends, a.time, {}, &Send::start);
        auto last = ranges::lower_bound(sends, b.got, {}, &Send::bytes);
        if (own == sends.end() || last == sends.end() || own->start > b.time) { bill["unknown"] += b.time - a.time; continue; }
        const int64_t left = min(own->end, b.time), wire = clamp<int64_t>(b.rx - last->end, 0, b.time - left);
        charge(bill, a.thread, a.time, left);
        bill[threads[a.thread].name[0] != 's' ? "Win" : threads[b.thread].name[0] != 's' ? "Wout" : "Wpeer"] += wire;
        charge(bill, b.thread, left + wire, b.time);
        if (Thread& t = threads[b.thread]; t.name[0] == 's' && b.time - left - wire > 150'000) {
          const auto sum = [&](int64_t span, double& time, double& count, double weight) {
            for (size_t j = ranges::lower_bound(t.times, b.time - span) - t.times.begin(); j + 1 < t.times.size() && t.times[j] < b.time; ++j)
              if (t.states[j] == kAccess) time += (t.times[j + 1] - t.times[j]) * weight, count += weight;
          };
          sum(3'000'000, near_time, near_count, 1), sum(300'000'000, all_time, all_count, 0.01), near_span += 3e6;
        }
        where[threads[b.thread].name + ":"] += b.time - left - wire;
      }
    }
    printf("L%.0f/%.0f n%.2f", 100 * near_time / near_span, 100 * all_time / near_span, near_count / all_count);
    double total = 0;
    for (auto& [name, sum] : bill) total += sum;
    show(bill, n * 1000, total / n / 1000 / 20);
    Bill busy;
    double span = 0;
    string worst = "s";
    where.erase("agent:");
    for (auto& [name, sum] : where) if (worst == "s" || sum > where[worst]) worst = name;
    for (size_t t = 0; t < threads.size(); ++t) if (threads[t].name + ":" == worst)
      for (const Window& w : windows[label]) charge(busy, t, w.first, w.last), span += w.last - w.first;
    printf(" |%s", worst.c_str());
    show(busy, span / 100, 3.5);
    puts("");
  }
}
