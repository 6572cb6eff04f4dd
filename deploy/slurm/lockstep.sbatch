#!/bin/bash
# Runs one Lockstep job on a Slurm allocation, and exits with that job's code.
#
#   sbatch -N 8 --exclusive --mem 0 lockstep.sbatch STORE pagerank --input URL --output URL
#
# What follows STORE goes to `lockstep submit`. Each node gets a worker, and the first and the last a
# coordinator too; their options go in LOCKSTEP_WORKER_OPTIONS and LOCKSTEP_COORDINATOR_OPTIONS.
# `lockstep` must be on every node's PATH, and no other cluster may be using STORE.
# A new store in a folder needs LOCKSTEP_CREATE_STORE=1, for its first batch job only.
# A requeued batch job resumes from its last checkpoint.
#
#SBATCH --job-name=lockstep
#SBATCH --no-kill
#SBATCH --requeue
#SBATCH --open-mode=append
set -u
# These are the user's defaults for looking at the queue, and could hide a batch job or a node from this script.
unset "${!SQUEUE_@}" "${!SINFO_@}"

if (($# < 2)); then
    echo "usage: sbatch [OPTIONS] lockstep.sbatch STORE PROGRAM --input URL --output URL [JOB-OPTIONS]" >&2
    exit 2
fi
store=$1
shift
job= output= retries= previous=
for word; do
    [[ $previous != --job-id && $word != --job-id=* ]] || job=${word#--job-id=}
    [[ $previous != --output && $word != --output=* ]] || output=${word#--output=}
    [[ $word != --retry ]] || retries=yes
    previous=$word
done
[[ $job ]] || set -- "$@" --job-id "${job:=slurm-$SLURM_JOB_ID}"
# The id of an array's last task is also that of the array, and Slurm's commands would take it for all tasks.
export batch_job=$SLURM_JOB_ID
[[ ${SLURM_ARRAY_JOB_ID:-} != "$batch_job" ]] || batch_job+=_$SLURM_ARRAY_TASK_ID
# Slurm sets no count of restarts in the first run, which may thus inherit that of the batch job that submitted it.
if [[ ${SLURM_RESTART_COUNT:-} &&
    $(squeue --jobs="$batch_job" --noheader --Format=State,RestartCnt) =~ ^RUNNING\ +0\ *$ ]]; then
    unset SLURM_RESTART_COUNT
fi
# The same goes for the amounts of memory that this allocation does not name. The workers and srun would both heed them.
case $(scontrol --oneliner show job "$batch_job") in
*" MinMemoryNode=0 "*) unset SLURM_MEM_PER_NODE SLURM_MEM_PER_CPU ;;
*" MinMemoryNode="*) unset SLURM_MEM_PER_CPU ;;
*" MinMemoryCPU="*) unset SLURM_MEM_PER_NODE ;;
esac
# An open job has a note in this folder, with its batch job and that one's cluster. A shell cannot write in a bucket.
notes_of() {
    [[ $1 == *://* ]] && echo "${XDG_STATE_HOME:-${HOME:-}/.local/state}/lockstep/slurm/${1%/}" || echo "$1/slurm"
}
notes=$(notes_of "$store")
read -ra worker_options <<<"${LOCKSTEP_WORKER_OPTIONS:-}"
read -ra coordinator_options <<<"${LOCKSTEP_COORDINATOR_OPTIONS:-}"

# A step for each process, because Slurm cannot start one task of a step again.
keep_running() {
    local name=$1 pause_seconds=1
    shift
    while true; do
        srun --job-name="$name" --nodes=1 --ntasks=1 --whole --overlap --export=ALL \
            --mpi=none --input=none --quiet "$@" &
        [[ $name != watcher ]] || let_step_outlive $!
        wait $!
        unset LOCKSTEP_CREATE_STORE
        sleep $pause_seconds
        pause_seconds=$((pause_seconds < 32 ? 2 * pause_seconds : 60))
    done
}

# srun forks a child that kills the step if srun is killed. A watcher must survive that, as this node may be dying.
let_step_outlive() {
    while pkill -KILL --parent "$1" --exact srun; (($? == 1)) && kill -0 "$1" 2>/dev/null; do
        sleep 0.2
    done
}

# Runs on the worker's node, since nodes may differ. A tenth of the memory is left for the other processes.
# Of an allocation that names no amount, the worker takes the limit of its cgroup or machine.
# The nodes behind one switch may be lost together, so that is their zone.
worker() {
    local mebibytes=${SLURM_MEM_PER_NODE:-$((${SLURM_MEM_PER_CPU:-0} * SLURM_CPUS_ON_NODE))}
    ((mebibytes == 0)) || set -- "$@" --memory $((mebibytes * 9 / 10))MiB
    [[ " $* " == *\ --scratch[\ =]* ]] || set -- "$@" --scratch "${SLURM_TMPDIR:-${TMPDIR:-/tmp}}"
    [[ " $* " == *\ --zone[\ =]* || ${SLURM_TOPOLOGY_ADDR:-} != *.* ]] || set -- "$@" --zone "${SLURM_TOPOLOGY_ADDR%.*}"
    exec lockstep worker --name "$SLURMD_NODENAME" --machine "$SLURMD_NODENAME" --threads "$SLURM_CPUS_ON_NODE" "$@"
}

# Runs on another node than this script, and outlives it. With --no-kill, Slurm only takes a dead node out of the
# allocation, even if it ran the script, and nothing would then restart a task or end the batch job.
# It looks at the node $1 in one of every $2 ticks, beginning with the tick $3.
watch_script() {
    local tick=0
    trap 'requeue_if_killed; exit' TERM
    while sleep 5; do
        ((tick++ % $2 != $3)) || requeue_without_node "$1"
    done
}

# A node that is set down while it is alive kills the script and reports that, and Slurm then ends the batch job.
requeue_if_killed() {
    (($(squeue --jobs="$batch_job" --states=all --noheader --Format=exit_code) == 9)) &&
        scontrol requeue "$batch_job"
}

# Succeeds if the node has left the allocation of a batch job that is still running.
requeue_without_node() {
    local nodes
    nodes=$(squeue --jobs="$batch_job" --states=running --noheader --format=%N) && [[ $nodes ]] &&
        nodes=$(scontrol show hostnames "$nodes") && ! grep -qxF "$1" <<<"$nodes" && scontrol requeue "$batch_job"
}

# Slurm runs no script for a batch job that is cancelled while it waits or is suspended, so its job is cancelled here.
# The job $1 is spared.
cancel_abandoned_jobs() {
    local status batch_jobs id owner
    status=$(lockstep status --all --store "$store") && batch_jobs=$(list_batch_jobs) || return
    for id in $(awk '!NF || /^Not listed: / { exit } NR > 1 && !/ s +(done|failed|cancelled)/ { print $1 }' <<<"$status"); do
        [[ $id != "${1:-}" ]] || continue
        read -r owner _ 2>/dev/null <"$notes/$id" || owner=$id
        if [[ $owner =~ ^slurm-[0-9]+$ && $owner != "slurm-$SLURM_JOB_ID" ]] && ! grep -qxF "$owner" <<<"$batch_jobs"; then
            lockstep cancel "$id" --store "$store" || return
            rm -f "$notes/$id"
        fi
    done
}

# Such a job of another store may hold this one's output. Its note must show that it was this user's, on this cluster.
cancel_abandoned_claimants() {
    local real claim id other note owner cluster batch_jobs
    real=$(realpath -m -- "${output#file://}" 2>/dev/null) || return
    for claim in "${real%/*}/.${real##*/}.lockstep"/claim-*; do
        [[ -f $claim && $(<"$claim") =~ \"job\":\"([^\"]+)\",\"store\":\"([^\"]+)\" ]] || continue
        id=${BASH_REMATCH[1]} other=${BASH_REMATCH[2]}
        note=$(notes_of "$other")/$id
        if [[ -O $note && ! $note -ef $notes/$id ]] && read -r owner cluster <"$note" && [[ $cluster == "$SLURM_CLUSTER_NAME" ]] &&
            batch_jobs=$(list_batch_jobs) && ! grep -qxF "$owner" <<<"$batch_jobs"; then
            cancel_without_cluster "$id" "$other"
        fi
    done
}

list_batch_jobs() {
    squeue --all --array --noheader --format=slurm-%A
}

# Cancels the job $1 of the store $2, which takes a coordinator.
cancel_without_cluster() {
    lockstep coordinator "${coordinator_options[@]}" --store "$2" &
    lockstep cancel "$1" --store "$2" && rm -f "$(notes_of "$2")/$1"
    kill $!
}

# A job takes the workers that are there when it starts, so late ones are given a minute.
await_workers() {
    local status
    while ((SECONDS < 60)) && status=$(lockstep status --all --store "$store"); do
        (($(awk '!NF { workers = 0 } workers; /^WORKER +ADDRESS / { workers = 1 }' <<<"$status" | wc -l) < SLURM_JOB_NUM_NODES)) || return
        sleep 0.5
    done
}

# Slurm sends the same signal for a requeue as for scancel or the time limit, but counts the requeue first. If the
# batch job is still running, the signal is somebody else's, as when this node shuts down.
# Slurm is ending the coordinators too, so cancelling, which frees the output folder, takes one more.
cancel_or_requeue() {
    local state restarts tries=0
    until read -r state restarts < <(squeue --jobs="$batch_job" --states=all --noheader --Format=State,RestartCnt); do
        ((++tries < 10)) && sleep 1 || return
    done
    ((restarts == ${SLURM_RESTART_COUNT:-0})) || return
    if [[ $state == RUNNING || $state == SUSPENDED ]]; then
        scontrol requeue "$batch_job"
    else
        cancel_without_cluster "$job" "$store"
    fi
}

# A watcher's srun can miss the end of its step, and would wait half a minute for that. Slurm ends the step in any case.
trap 'trap "" TERM; kill 0; pkill -KILL --pgroup 0 --full "^srun --job-name=watcher "' EXIT
trap 'trap "" TERM; cancel_or_requeue; exit 1' TERM
mapfile -t nodes < <(sinfo --Node --nodes="$SLURM_JOB_NODELIST" --partition="$SLURM_JOB_PARTITION" \
    --noheader --format='%N %o')
# Only a first start may found the store. If a later one finds none, its node lacks the disk.
if ((${SLURM_RESTART_COUNT:-0} > 0)); then
    unset LOCKSTEP_CREATE_STORE
elif [[ ! ${LOCKSTEP_CREATE_STORE:-} && ${store#file://} != *://* && ! -e ${store#file://}/log ]]; then
    echo "error: there is no store at $store; if its disk is missing, mount it." \
        "For a new store, give its first batch job LOCKSTEP_CREATE_STORE=1" >&2
    exit 1
fi
for entry in "${nodes[0]}" "${nodes[-1]}"; do
    read -r node address <<<"$entry"
    keep_running coordinator --nodelist="$node" lockstep coordinator "${coordinator_options[@]}" \
        --store "$store" --listen 0.0.0.0:0 --advertise "$address" &
done
unset LOCKSTEP_CREATE_STORE
# Any node may be the last one left, so all watch. The second and the last look in every tick, and the others take turns,
# so that Slurm's controller is asked three times in a tick however many nodes there are.
watch="$(declare -f watch_script requeue_if_killed requeue_without_node); watch_script $SLURMD_NODENAME"
for nth in "${!nodes[@]}"; do
    node=${nodes[nth]%% *} turn="1 0"
    ((nth < 2 || nth == ${#nodes[@]} - 1)) || turn="$((${#nodes[@]} - 3)) $((nth - 2))"
    if [[ $node != "$SLURMD_NODENAME" ]]; then
        keep_running watcher --nodelist="$node" --output=/dev/null --error=/dev/null bash -c "$watch $turn" &
    fi
done
# A coordinator may start later than `lockstep status` waits for one.
until cancel_abandoned_jobs "$job" || ((SECONDS > 90)); do
    sleep 1
done
cancel_abandoned_claimants
for entry in "${nodes[@]}"; do
    read -r node address <<<"$entry"
    keep_running worker --nodelist="$node" bash -c "$(declare -f worker); worker \"\$@\"" worker \
        "${worker_options[@]}" --store "$store" --listen 0.0.0.0:0 --advertise "$address" &
done

await_workers
# An abandoned job of this name is carried on if it is the same, and otherwise gives way to --retry.
lockstep submit --store "$store" "$@" >/dev/null || {
    code=$?
    ((code == 1)) && [[ $retries && -f $notes/$job ]] && cancel_abandoned_jobs || exit $code
    lockstep submit --store "$store" "$@" >/dev/null || exit
}
mkdir -p "$notes" && echo "slurm-$SLURM_JOB_ID $SLURM_CLUSTER_NAME" >"$notes/$job"
# A signal that ends only `lockstep wait` says nothing about the job.
while true; do
    lockstep wait "$job" --store "$store" &
    wait $!
    code=$?
    ((code > 128)) || break
    sleep 1
done
rm -f "$notes/$job"
exit $code
