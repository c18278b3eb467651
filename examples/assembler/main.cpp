#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "assembly.h"
#include "interruption.h"
#include "job.h"
#include "pool_memory.h"
#include "walk.h"
#include "worker.h"

namespace pagepool::assembler {
namespace {

/// The first process takes over the chunks of a worker that is slow, and seals the table without it.
void count_until_sealed(Memory& memory, std::chrono::milliseconds rest, uint64_t most_chunks) {
  try {
    work(memory, rest, most_chunks);
  } catch (const Error& error) {
    if (error.status() != Status::sealed) throw;
  }
}

int run(int argc, char** argv) {
  Assembly assembly;
  std::string region;
  bool walks = false;
  uint64_t most_chunks = kMaxChunks;
  CLI::App app("Assembles reads into contigs, with a k-mer table that several processes build in the pool.");
  app.option_defaults()->always_capture_default();
  auto* reads =
      app.add_option("reads", assembly.inputs, "FASTA or FASTQ files, plain or gzipped")->default_str("");
  app.add_option("-o,--output", assembly.contigs_path,
                 "Where the contigs go, as FASTA, gzipped for .gz; - is standard output");
  app.add_option("--counts", assembly.counts_path, "Also write each k-mer and its count to this file");
  app.add_option("--config", assembly.config, "The pool's TOML file (default: $PAGEPOOL_CONFIG)");
  auto* local = app.add_flag("--local", assembly.local, "Use local memory and threads instead of the pool");
  auto* k = app.add_option("-k", assembly.k, "Length of a k-mer; odd")->check(CLI::Range(3, 31));
  app.add_option("--min-count", assembly.min_count, "Rarer k-mers are taken for errors")
      ->default_str(std::to_string(Thresholds{}.min_count))
      ->check(CLI::Range(1, 1 << 30));
  app.add_option("--min-length", assembly.min_length, "Shorter contigs are left out")
      ->default_str(std::to_string(Thresholds{}.min_length))
      ->check(CLI::Range(1, 1 << 30));
  auto* tips = app.add_flag("--keep-tips", assembly.keeps_tips, "Do not clip short dead ends");
  app.add_option("--workers", assembly.workers, "How many count at once")->check(CLI::Range(1, 256));
  app.add_option("--chunks-per-worker", assembly.chunks_per_worker,
                 "More take less memory (default: one for each 16 M bases)")
      ->default_str("")
      ->check(CLI::Range(1, 511));
  app.add_option("--rest-ms", assembly.rest_ms,
                 "Each process rests this long after a chunk, to spread its load")
      ->check(CLI::Range(0, 60'000));
  app.add_option("--checkpoint", assembly.checkpoint_folder,
                 "Save the job as it goes, in a folder that has no other job's checkpoint")
      ->excludes(local);
  app.add_option("--checkpoint-every", assembly.checkpoint_every,
                 "Chunks that each worker counts between two")
      ->check(CLI::Range(1, 511));
  app.add_option("--restore", assembly.restore_folder, "Go on with the job that was saved in this folder")
      ->excludes(reads)
      ->excludes(local)
      ->excludes(tips)
      ->excludes(k);
  app.add_option("--most-chunks", most_chunks, "With --join, stop after this many");
  auto* join = app.add_option("--join", region, "Be one more worker for the job in this region")
                   ->excludes(reads)
                   ->excludes(local);
  app.add_flag("--walk", walks, "With --join, help to walk the table once it is counted")->needs(join);
  CLI11_PARSE(app, argc, argv);

  if (!region.empty()) {
    catch_interruptions();
    PoolMemory memory(assembly.config, region);
    if (walks) {
      PoolMemory results(assembly.config, Walk::region_for(region));
      walk(memory, results);
    } else {
      count_until_sealed(memory, std::chrono::milliseconds(assembly.rest_ms), most_chunks);
    }
    return 0;
  }
  if (assembly.inputs.empty() && assembly.restore_folder.empty())
    throw std::runtime_error("name at least one file of reads; see --help");
  if (assembly.k % 2 == 0) throw std::runtime_error("-k must be odd, so that no k-mer is its own complement");
  assemble(assembly);
  return 0;
}

}  // namespace
}  // namespace pagepool::assembler

int main(int argc, char** argv) {
  try {
    return pagepool::assembler::run(argc, argv);
  } catch (const std::exception& error) {
    fmt::print(stderr, "assemble: {}\n", error.what());
    return 1;
  }
}
