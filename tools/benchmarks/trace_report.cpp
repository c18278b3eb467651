// TRIAL: divides the waits near p99 among causes. Arguments: generation, then NAME FROM TO for each window.
#include <algorithm>
#include <filesystem>
#include <cmath>
#include <map>
#include <unordered_map>
#include <vector>
#include "../../src/base/trace.h"
using namespace pagepool::trace;
const char* kNames[] = {"loop","recv","send","acc","wake","sleep","turn","beat","ping","scrub","free","copy","view","revoke","renew","off"};
const char* kWhy[] = {"Pother","Please","Pfrozen","Pbehind","Pdecide"};
struct T { uint64_t role; std::vector<Event> states; std::unordered_map<uint32_t, std::vector<int64_t>> sends; };
struct M : Event { int thread; };
std::vector<T> threads;
std::unordered_map<uint64_t, std::vector<M>> marks;
using Bill = std::map<std::string, double>;
void charge(Bill& bill, int thread, int64_t from, int64_t to, bool stalls = true) {
  if (to <= from) return;
  const T& t = threads[thread];
  if (t.role != 3) { bill[t.role == 1 ? "cli" : "agent"] += to - from; return; }
  auto it = std::upper_bound(t.states.begin(), t.states.end(), from, [](int64_t v, const Event& e) { return v < e.t; });
  if (it == t.states.begin()) return;
  for (--it; it + 1 != t.states.end() && it->t < to; ++it) {
    const bool stall = stalls && (it + 1)->t - it->t > 200'000 && it->type != kIdle && it->type != kSleep;
    bill[std::string(stall ? "!" : "") + kNames[it->type]] += std::min(to, (it + 1)->t) - std::max(from, it->t);
  }
}
Bill account(const M& end, int& tries) {
  Bill bill;
  const int64_t begin = end.t - end.aux - 30'000;
  const auto& all = marks[end.key];
  auto it = std::upper_bound(all.begin(), all.end(), end.t, [](int64_t v, const M& e) { return v < e.t; });
  M cur = end;
  tries = 0;
  for (;;) {
    int why = -1;
    const M* prev = nullptr;
    while (it != all.begin() && (it - 1)->t >= begin) {
      const M& m = *--it;
      const bool same = m.thread == cur.thread || (threads[m.thread].role == 1 && threads[cur.thread].role == 1);
      if (cur.kind != kIn && same && m.kind == kPark) why = m.type;
      if (cur.kind == kOut && threads[cur.thread].role == 1) {  // The agent's refusals and bounces leave no mark.
        if (m.kind == kIn && m.type == 15 && threads[m.thread].role == 2) { prev = &m; break; }
        continue;
      }
      if (cur.kind == kIn ? m.kind == kOut && m.type == cur.type && !same : m.kind == kIn && same) { prev = &m; break; }
    }
    if (prev == nullptr) { bill[threads[cur.thread].role == 1 ? (cur.kind == kOut ? "late" : "bounce") : "lost"] += std::max<int64_t>(0, cur.t - begin - 30'000); return bill; }
    if (cur.kind == kOut && threads[cur.thread].role == 1) {
      bill["retry"] += cur.t - prev->t;
    } else if (cur.kind != kIn) {
      if (why >= 0) bill[kWhy[why]] += cur.t - prev->t; else charge(bill, cur.thread, prev->t, cur.t);
    } else {
      const auto& sends = threads[prev->thread].sends[prev->aux];
      const auto next = std::lower_bound(sends.begin(), sends.end(), prev->t);
      const int64_t sent = std::min(cur.t, next == sends.end() ? prev->t : *next);
      const int64_t rx = std::max(sent, cur.aux == 0 ? sent : cur.t - cur.aux);
      charge(bill, prev->thread, prev->t, sent);
      if (rx > sent) bill[cur.type == 14 ? "Wq" : cur.type == 15 ? "Wa" : cur.type == 31 ? "Wr" : "Wc"] += rx - sent;
      charge(bill, cur.thread, rx, cur.t);
    }
    cur = *prev;
  }
}
void show(const Bill& bill, double divisor, double least, size_t most = 99) {
  std::vector<std::pair<double, std::string>> rows;
  for (auto& [name, ns] : bill) rows.push_back({-ns / divisor, name});
  std::sort(rows.begin(), rows.end());
  for (auto& [value, name] : rows) if (-value >= least && most-- > 0) printf(" %s%.0f", name.c_str(), -value); else break;
}
int main(int argc, char** argv) {
  std::vector<M> ends;
  for (const auto& entry : std::filesystem::directory_iterator("/dev/shm/trace")) {
    if (entry.path().filename().string()[0] != 't') continue;
    auto* header = static_cast<Header*>(mmap(nullptr, entry.file_size(), PROT_READ, MAP_SHARED, open(entry.path().c_str(), O_RDONLY), 0));
    if (header->generation != strtoull(argv[1], nullptr, 10)) continue;
    if (header->count + 3 >= entry.file_size() / sizeof(Event)) printf("FULL%lu ", header->role);
    T& t = threads.emplace_back(T{header->role});
    for (const Event* e = reinterpret_cast<Event*>(header + 1), *last = e + header->count; e != last; ++e) {
      const M m{*e, int(threads.size() - 1)};
      if (e->kind == kState) t.states.push_back(*e);
      else if (e->kind == kSyscall) t.sends[e->aux].push_back(e->t);
      else if (e->kind == kEnd) ends.push_back(m);
      else marks[e->key].push_back(m);
    }
  }
  for (auto& [key, list] : marks) std::stable_sort(list.begin(), list.end(), [](auto& a, auto& b) { return a.t < b.t; });
  std::sort(ends.begin(), ends.end(), [](auto& a, auto& b) { return a.aux < b.aux; });
  std::map<std::string, std::vector<std::pair<int64_t, int64_t>>> slots;
  std::ifstream file("/dev/shm/trace/slots");
  std::string name;
  std::map<std::string, double> copies;
  for (double from, to, pages; file >> name >> from >> to >> pages;) slots[name].emplace_back(from * 1e9, to * 1e9), copies[name] += pages / (to - from);
  for (auto& [variant, spans] : slots) {
    std::vector<std::vector<uint32_t>> each(spans.size());
    std::vector<uint32_t> all, reads;
    for (const M& m : ends) {
      const auto it = std::upper_bound(spans.begin(), spans.end(), std::pair<int64_t, int64_t>(m.t - m.aux, 0));
      if (it == spans.begin() || m.t - m.aux > (it - 1)->second) continue;
      each[it - 1 - spans.begin()].push_back(m.aux / 1000), all.push_back(m.aux / 1000);
      if (!(m.type & 1)) reads.push_back(m.aux / 1000);
    }
    double sum = 0, squares = 0, n = 0;
    for (auto& one : each) if (one.size() > 20) { const double v = std::log(one[one.size() * .99]); sum += v, squares += v * v, ++n; }
    if (n > 1) printf("[%.0fk n%.0f] ", copies[variant] / spans.size() / 1000, double(all.size()) / spans.size());
    if (n > 1) printf("%s %u/%u r%u g%.0f~%.0f; ", variant.c_str(), all[all.size() / 2], all[all.size() * .99], reads[reads.size() * .99], std::exp(sum / n), 100 * std::sqrt((squares / n - sum * sum / n / n) / (n - 1)));
  }
  if (!slots.empty()) return 0;
  for (int arg = 2; arg + 2 < argc; arg += 3) {
    const int64_t from = atof(argv[arg + 1]) * 1e9, to = atof(argv[arg + 2]) * 1e9;
    std::vector<M> in, any;
    for (const M& m : ends) if (m.t - m.aux >= from && m.t - m.aux < to) { any.push_back(m); if (m.type & 2) in.push_back(m); }
    if (in.size() < 500) continue;
    Bill sum;
    double count = 0, writes = 0;
    int tries;
    for (size_t i = in.size() * .98; i < in.size() * .997; ++i, ++count) {
      for (auto& [name, ns] : account(in[i], tries)) sum[name] += ns;
      writes += in[i].type & 1;
    }
    printf("%s %u/%u w%.0f%%:", argv[arg], in[in.size() / 2].aux / 1000, in[in.size() * .99].aux / 1000, 100 * writes / count);
    show(sum, count * 1000, 4);
    printf(" |max");
    for (size_t back : {1, 4, 30}) { printf(back == 1 ? "" : ";"); show(account(any[any.size() - back], tries), 1e6, 0.5, 2); }
    Bill busy;
    double shards = 0;
    printf(" |busy");
    for (size_t i = 0; i < threads.size(); ++i) {
      if (threads[i].role != 3) continue;
      Bill one;
      charge(one, i, from, to, false);
      if (one["acc"] < (to - from) / 2000) continue;
      ++shards;
      for (auto& [name, ns] : one) busy[name] += ns;
      if (threads.size() < 14) printf(" %.0f", 100 - 100 * (one["wake"] + one["sleep"]) / (to - from));
    }
    busy.erase("wake");
    printf(" |permille");
    show(busy, shards * (to - from) / 1000, 4);
    printf("\n");
  }
}
