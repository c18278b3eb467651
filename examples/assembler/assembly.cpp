#include "assembly.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <future>
#include <list>
#include <system_error>
#include <thread>
#include <utility>

#include "interruption.h"
#include "local_memory.h"
#include "output_file.h"
#include "pool_memory.h"
#include "sequences.h"
#include "table.h"
#include "tips.h"
#include "walk.h"
#include "work_queue.h"
#include "worker.h"
#include "worker_process.h"

namespace pagepool::assembler {
namespace {

using Clock = std::chrono::steady_clock;

double seconds_since(Clock::time_point start) {
  return std::chrono::duration<double>(Clock::now() - start).count();
}

/// A bad path should not come to light only after the work.
void check_outputs(const Assembly& assembly) {
  std::vector<std::string> taken = assembly.inputs;
  for (const std::string& path : {assembly.contigs_path, assembly.counts_path}) {
    if (path.empty() || path == "-") continue;
    OutputFile::check(path);
    const auto same = [&](const std::string& other) { return std::filesystem::equivalent(path, other); };
    if (std::filesystem::is_regular_file(path) && std::ranges::any_of(taken, same)) {
      throw std::runtime_error(path + " is named twice and would be overwritten");
    }
    taken.push_back(path);
  }
}

void work_in_threads(const Assembly& assembly, const std::function<void()>& task) {
  std::vector<std::future<void>> workers(assembly.workers);
  for (auto& worker : workers) worker = std::async(std::launch::async, task);
  for (auto& worker : workers) worker.get();
}

/// Runs workers that join the job in `table` with `options`, and reports on `queue` until all have ended.
void work_in_processes(const Assembly& assembly, const Memory& table, std::vector<std::string> options,
                       std::string_view activity, WorkQueue queue) {
  options.insert(options.end(), {"--join", table.region().name, "--config", assembly.config});
  std::list<WorkerProcess> workers;
  while (workers.size() < assembly.workers) {
    workers.emplace_back(options);
    fmt::print(stderr, "{} worker {} is process {}\n", activity, workers.size(), workers.back().pid());
  }
  uint64_t tenths_shown = 0;
  while (std::ranges::any_of(workers, &WorkerProcess::running)) {
    std::this_thread::sleep_for(std::chrono::milliseconds(5));
    const uint64_t done = queue.chunks() - queue.unfinished().size();
    if (const uint64_t tenths = 10 * done / queue.chunks(); std::exchange(tenths_shown, tenths) != tenths) {
      fmt::print(stderr, "{}: {} of {} chunks\n", activity, done, queue.chunks());
    }
  }
}

/// Returns when each worker has counted `most_chunks`, or found no more.
void count_in_processes(const Assembly& assembly, Memory& memory, const Job& job, uint64_t most_chunks) {
  work_in_processes(
      assembly, memory,
      {"--rest-ms", std::to_string(assembly.rest_ms), "--most-chunks", std::to_string(most_chunks)},
      "counting", WorkQueue(memory, job.chunks()));
}

/// Nobody writes between two rounds of workers, so that is where the job is saved.
void count_with_checkpoints(const Assembly& assembly, PoolMemory& memory, const Job& job) {
  WorkQueue queue(memory, job.chunks());
  for (uint64_t left = queue.unfinished().size();;) {
    if (memory.save(assembly.checkpoint_folder)) {
      fmt::print(stderr, "saved with {} chunks left\n", left);
    } else {
      fmt::print(stderr, "not saved, because another worker is writing\n");
    }
    if (left == 0) return;
    count_in_processes(assembly, memory, job, assembly.checkpoint_every);
    const uint64_t before = std::exchange(left, queue.unfinished().size());
    if (left == before) return;
  }
}

void count(const Assembly& assembly, Memory& memory, const Job& job) {
  const auto start = Clock::now();
  if (assembly.local) {
    work_in_threads(assembly, [&] { work(memory); });
  } else if (assembly.checkpoint_folder.empty()) {
    count_in_processes(assembly, memory, job, kMaxChunks);
  } else {
    count_with_checkpoints(assembly, dynamic_cast<PoolMemory&>(memory), job);
  }
  const uint64_t leftovers = finish_leftovers(memory);
  if (leftovers > 0) fmt::print(stderr, "took over {} chunks that workers left unfinished\n", leftovers);
  fmt::print(stderr, "counted in {:.2f} s\n", seconds_since(start));
}

std::unique_ptr<Memory> allocate(const Assembly& assembly, const std::string& name, uint64_t pages) {
  if (assembly.local) return std::make_unique<LocalMemory>(pages);
  catch_interruptions();
  return std::make_unique<PoolMemory>(assembly.config, name, pages);
}

Findings share_walk(const Assembly& assembly, Memory& table, const Job& job, Walk::Goal goal) {
  // Paths differ in length, so the queue needs several chunks for each worker to even them out.
  constexpr uint64_t kChunksPerWorker = 4;
  const Walk plan = Walk::plan(job, job.thresholds, assembly.workers * kChunksPerWorker, goal);
  const std::string name = Walk::region_for(table.region().name);
  const std::unique_ptr<Memory> results =
      assembly.local ? allocate(assembly, name, plan.pages())
                     : dynamic_cast<PoolMemory&>(table).create_another(assembly.config, name, plan.pages());
  plan.start(*results);
  if (assembly.local) {
    work_in_threads(assembly, [&] { walk(table, *results); });
  } else {
    work_in_processes(assembly, table, {"--walk"}, goal == Walk::Goal::kTips ? "clipping" : "walking",
                      WorkQueue(*results, plan.chunks));
  }
  return plan.gather(table, *results);
}

/// Returns the k-mers that it has erased. The workers only read, and have ended by then.
std::vector<std::pair<Kmer, uint32_t>> clip(const Assembly& assembly, Memory& table, const Job& job) {
  if (tips_in(table, job) == Tips::kKeep) return {};
  const auto start = Clock::now();
  const Findings tips = share_walk(assembly, table, job, Walk::Goal::kTips);
  auto clipped = clip_tips(table, job, tips.contigs);
  fmt::print(stderr, "clipped {} tips in {:.2f} s\n", tips.contigs.size(), seconds_since(start));
  return clipped;
}

std::vector<std::string> find_contigs(const Assembly& assembly, Memory& table, const Job& job,
                                      size_t clipped) {
  const auto start = Clock::now();
  Findings paths = share_walk(assembly, table, job, Walk::Goal::kContigs);
  fmt::print(stderr, "{} distinct {}-mers\n", paths.totals.distinct + clipped, job.k);
  std::vector<std::string> contigs = complete_contigs(table, job, job.thresholds, std::move(paths));
  fmt::print(stderr, "walked in {:.2f} s\n", seconds_since(start));
  return contigs;
}

std::string summary(const std::vector<std::string>& longest_first) {
  size_t total = 0;
  for (const std::string& contig : longest_first) total += contig.size();
  size_t covered = 0;
  for (const std::string& contig : longest_first) {
    covered += contig.size();
    if (2 * covered >= total) {
      return fmt::format("{} contigs, {} bases, N50 {}", longest_first.size(), total, contig.size());
    }
  }
  return "no contigs (try a lower --min-count or --min-length)";
}

void write_fasta(OutputFile file, const std::vector<std::string>& contigs) {
  constexpr size_t kLineLength = 80;
  size_t number = 0;
  for (const std::string_view contig : contigs) {
    file.write(fmt::format(">contig_{} length={}\n", ++number, contig.size()));
    for (size_t at = 0; at < contig.size(); at += kLineLength)
      file.write(fmt::format("{}\n", contig.substr(at, kLineLength)));
  }
  file.close();
}

std::filesystem::path manifest_in(const std::filesystem::path& folder) {
  return folder / "pagepool-manifest";
}

bool resumes_in_place(const Assembly& assembly) {
  std::error_code missing;
  return std::filesystem::equivalent(assembly.restore_folder, assembly.checkpoint_folder, missing);
}

/// If this job ended before its first save, --restore would take the other job's for it.
void refuse_another_jobs_folder(const Assembly& assembly) {
  const std::string& folder = assembly.checkpoint_folder;
  if (folder.empty() || resumes_in_place(assembly) || !exists(manifest_in(folder))) return;
  throw std::runtime_error(folder +
                           " has an earlier job's checkpoint. To go on with that job, use --restore. To save "
                           "this one, remove the folder or name another");
}

/// A folder takes the checkpoints of one region, so a job that uses one is named after it, and keeps that
/// name if the folder moves.
std::string region_name(const Assembly& assembly) {
  if (assembly.checkpoint_folder.empty()) return "";
  if (resumes_in_place(assembly)) {
    constexpr std::string_view kLabel = "region ";
    std::ifstream manifest(manifest_in(assembly.restore_folder));
    for (std::string line; std::getline(manifest, line);) {
      if (line.starts_with(kLabel)) return line.substr(kLabel.size());
    }
  }
  const std::filesystem::path folder = std::filesystem::absolute(assembly.checkpoint_folder);
  const std::filesystem::path inside = weakly_canonical(folder / "job");  // The same however it is spelt.
  return fmt::format("assemble-{:x}", std::hash<std::string>()(inside));
}

/// A worker holds the bases of its chunk.
uint64_t chunks_for(const Assembly& assembly, uint64_t bases) {
  constexpr uint64_t kMostBasesInChunk = uint64_t{16} << 20U;
  const uint64_t fewest = bases / (kMostBasesInChunk * assembly.workers) + 1;
  return assembly.workers * (assembly.chunks_per_worker != 0 ? assembly.chunks_per_worker : fewest);
}

Thresholds given_or(const Assembly& assembly, Thresholds otherwise) {
  return {assembly.min_count.value_or(otherwise.min_count),
          assembly.min_length.value_or(otherwise.min_length)};
}

/// Everything that a job needs is in its memory.
std::unique_ptr<Memory> resume(const Assembly& assembly) {
  catch_interruptions();
  auto memory = std::make_unique<PoolMemory>(assembly.config, region_name(assembly), assembly.restore_folder);
  Job::convert(*memory);
  Job job = Job::find(*memory);
  job.thresholds = given_or(assembly, job.thresholds);
  if (job.thresholds.min_count == 0 || job.thresholds.min_length == 0) {
    throw std::runtime_error(
        "release 0.2.0 saved this job without its thresholds. Give both --min-count and --min-length");
  }
  if (assembly.min_count || assembly.min_length) job.describe(*memory);
  const std::string_view inputs(job.inputs.data(), std::ranges::find(job.inputs, '\0'));
  fmt::print(stderr, "going on with {}: -k {} --min-count {} --min-length {}\n",
             inputs.empty() ? "a job of release 0.2.0" : inputs, job.k, job.thresholds.min_count,
             job.thresholds.min_length);
  return memory;
}

std::unique_ptr<Memory> begin(const Assembly& assembly, std::string bases) {
  Job job = Job::plan(bases, assembly.k, chunks_for(assembly, bases.size()));
  job.thresholds = given_or(assembly, {});
  fmt::format_to_n(job.inputs.data(), job.inputs.size(), "{}", fmt::join(assembly.inputs, " "));
  std::unique_ptr<Memory> memory = allocate(assembly, region_name(assembly), job.pages());
  job.start(*memory, std::move(bases), assembly.keeps_tips ? Tips::kKeep : Tips::kClip);
  return memory;
}

}  // namespace

void assemble(const Assembly& assembly) {
  const auto start = Clock::now();
  refuse_another_jobs_folder(assembly);
  std::string bases = read_sequences(assembly.inputs);
  check_outputs(assembly);

  const std::unique_ptr<Memory> memory =
      assembly.restore_folder.empty() ? begin(assembly, std::move(bases)) : resume(assembly);
  refuse_another_jobs_folder(assembly);  // Only now does the region's name keep other jobs out of it.
  const Job job = Job::find(*memory);
  fmt::print(stderr, "{} pages of reads in {}\n", job.read_pages,
             assembly.local ? "local memory" : "region " + memory->region().name);
  count(assembly, *memory, job);

  const auto clipped = clip(assembly, *memory, job);
  const std::vector<std::string> contigs = find_contigs(assembly, *memory, job, clipped.size());
  write_fasta(OutputFile(assembly.contigs_path), contigs);
  fmt::print(stderr, "{}\nassembled in {:.2f} s\n", summary(contigs), seconds_since(start));

  if (assembly.counts_path.empty()) return;
  OutputFile file(assembly.counts_path);
  const auto write = [&](Kmer kmer, uint32_t count) {
    file.write(fmt::format("{} {}\n", spell(kmer, job.k), count));
  };
  scan_table(*memory, job, write);
  for (const auto& [kmer, count] : clipped) write(kmer, count);
  file.close();
}

}  // namespace pagepool::assembler
