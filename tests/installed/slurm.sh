# shellcheck shell=bash
# A Slurm cluster of one node, with the MPI example and the guide's script as jobs. It comes after deploy.sh.

start_slurm() {
  cat >/etc/slurm/slurm.conf <<END
ClusterName=trial
SlurmctldHost=localhost(127.0.0.1)
SlurmUser=slurm
StateSaveLocation=/var/lib/slurm/slurmctld
SlurmdSpoolDir=/var/lib/slurm/slurmd
SelectType=select/cons_tres
SchedulerParameters=sched_interval=1,bf_interval=1
ProctrackType=proctrack/linuxproc
SlurmdParameters=config_overrides
NodeName=localhost NodeAddr=127.0.0.1 CPUs=8
PartitionName=all Nodes=ALL Default=YES
END
  echo CgroupPlugin=cgroup/v1 >/etc/slurm/cgroup.conf # It uses none, but would stop if it had to look for them.
  install -d -o munge /run/munge
  chroot --userspec=munge / munged
  slurmctld -D &>/tmp/slurmctld.log &
  slurmd -D &>/tmp/slurmd.log &
  await srun --immediate true
}

run_job() {
  # shellcheck disable=SC2046  # The flags are several words.
  mpicc /tmp/ring.c $(pkg-config --cflags --libs pagepool) -o /tmp/ring
  cat >/tmp/job.sh <<'END'
#!/bin/sh
#SBATCH --ntasks=8 --time=0:05:00 --output=/tmp/job.log
export PAGEPOOL_CONFIG=/etc/pagepool/host.toml PAGEPOOL_JOB=$SLURM_JOB_ID
srun --mpi=pmi2 /tmp/ring 100
END
  sbatch --wait /tmp/job.sh
  grep -x '8 ranks made 800 passes' /tmp/job.log
  pagepool events --kind region_dropped | grep '(ring, [0-9]*/'
}

# The batch script of docs/reference/installing.md, with a small region and task.c for its program.
prepare_script() {
  # shellcheck disable=SC2046  # The flags are several words.
  gcc /checks/task.c $(pkg-config --cflags --libs pagepool) -o /tmp/your-program
  sed -n '\|^#!/bin/sh|,/^exec srun/ {s/2TiB/1MiB/; s/--ntasks=256/--ntasks=1 --open-mode=append/; p}' \
    /tmp/installing.md >/tmp/guide.sh
}

has_begun() { [[ -s /tmp/task-$job-$1 ]]; }
is_in_state() { [[ $(squeue --noheader --states=all --jobs="$job" --format=%T) == "$1" ]]; }
has_region() { pagepool region list | grep "^kmers-$job " >/dev/null; }
has_no_region() { [[ -z $(squeue --noheader) ]] && ! has_region; }

# submit [OPTION...]
submit() {
  job=$(sbatch --parsable "$@" /tmp/guide.sh)
  await has_begun 0
}

# end_run RUN CODE
end_run() {
  echo "$2" >/tmp/order
  mv /tmp/order "/tmp/exit-$job-$1"
}

# expect_end STATE CODE
expect_end() {
  await is_in_state "$1"
  scontrol show job "$job" | grep "ExitCode=$2:"
  await has_no_region
}

# requeue RUN
requeue() {
  scontrol requeue "$job"
  await is_in_state PENDING
  has_region
  scontrol update job="$job" StartTime=now+3 # Not two minutes. Slurm refuses a run in the second of the kill.
  await has_begun "$1"
}

run_guides_script() {
  local job lingering
  prepare_script

  submit
  end_run 0 3
  expect_end FAILED 3
  scontrol requeue "$job"
  await is_in_state PENDING
  scontrol update job="$job" StartTime=now+3
  expect_end FAILED 1
  grep 'stopped by no_region' "slurm-$job.out"

  submit
  scancel "$job"
  await has_no_region

  submit
  scontrol suspend "$job"
  sleep 12 # Past the lease.
  pagepool region list | grep "^kmers-$job .* never "
  scontrol resume "$job"
  end_run 0 0
  expect_end COMPLETED 0

  submit --export=SAMPLE=x
  requeue 1
  end_run 1 0
  expect_end COMPLETED 0

  # Slurm kills a run that it can reach, so the one that lingers is started behind its back. It replaces the
  # first run, which is stopped meanwhile.
  submit
  kill -STOP "$(<"/tmp/task-$job-0")"
  mkdir /tmp/lost
  printf '#!/bin/sh\nshift; exec "$@"' >/tmp/lost/srun
  chmod +x /tmp/lost/srun
  PATH=/tmp/lost:$PATH SLURM_JOB_ID=$job SLURM_RESTART_COUNT=1 sh /tmp/guide.sh >/tmp/lingering.log &
  lingering=$!
  await has_begun 1
  kill -STOP "$lingering"
  requeue 2
  kill -CONT "$lingering"
  wait "$lingering" && return 1
  grep 'stopped by fenced' /tmp/lingering.log
  end_run 2 0
  expect_end COMPLETED 0
}
