# shellcheck shell=bash
# Functions that run the phases of a test run, alone or concurrently, and summarize them.

log_directory=build/logs
is_concurrent=false
# shellcheck disable=SC2034 # For the scripts that source this one.
read -ra allowed_cpus < <(/usr/bin/python3 -c 'import os; print(*sorted(os.sched_getaffinity(0)))')

# Usage: format_cpus FIRST_INDEX COUNT
format_cpus() (
  IFS=,
  echo "${allowed_cpus[*]:$1:$2}"
)

# Records the outcome, and succeeds even if COMMAND fails. A concurrent phase prints at its end.
# Usage: run_phase NAME COMMAND...
run_phase() {
  local name=$1 log=$log_directory/$1.log start_s=$SECONDS outcome=passed TIMEFORMAT='%0U %0S'
  local user_s system_s
  echo "Starting $name after $start_s s"
  echo "$name" >>"$log_directory/started"
  # A shell starts its background jobs with these signals ignored, and some tests send them.
  local command=(env "--default-signal=INT,QUIT" "${@:2}")
  if $is_concurrent; then
    { time "${command[@]}" &>"$log"; } 2>"$log.time" || outcome=FAILED
    flock "$log_directory" cat <(echo "Output of $name:") "$log"
  else
    { time "${command[@]}" 2>&1 | tee "$log"; } 2>"$log.time" || outcome=FAILED
  fi
  read -r user_s system_s < <(tail -n 1 "$log.time")
  printf '%-16s %7d %10d %7d  %s\n' "$name" "$start_s" $((SECONDS - start_s)) \
    $((user_s + system_s)) "$outcome" >"$log.time"
  mv "$log.time" "$log_directory/$name.result"
}

# Usage: wait_for_phase NAME
wait_for_phase() {
  until [[ -e $log_directory/$1.result ]]; do sleep 1; done
}

# Runs FUNCTION in the background, on the given CPUs.
# Usage: start_phases FIRST_CPU_INDEX CPU_COUNT FUNCTION [ARGUMENT...]
start_phases() {
  (
    trap 'exit 130' INT
    is_concurrent=true
    taskset --cpu-list --pid "$(format_cpus "$1" "$2")" "$BASHPID" >/dev/null
    "${@:3}"
  ) &
  background_pids+=($!)
}

wait_for_background_phases() {
  for pid in "${background_pids[@]}"; do wait "$pid"; done
  background_pids=()
}

# Fails unless every phase has passed.
summarize_phases() {
  local name failed_names=()
  printf '\n%-16s %7s %10s %7s  %s\n' phase start_s duration_s cpu_s outcome
  while read -r name; do
    cat "$log_directory/$name.result"
    grep --quiet 'passed$' "$log_directory/$name.result" || failed_names+=("$name")
  done <"$log_directory/started"
  for name in "${failed_names[@]}"; do
    echo "Failures in $log_directory/$name.log:"
    grep --text -E '^(FAILED|ERROR|SUMMARY)|^\[  FAILED  \]|\*\*\*[A-Z]|: (fatal )?error: ' \
      "$log_directory/$name.log" | cut -c 1-200 | sort --unique | sed -n '1,40s/^/  /p' || true
  done
  echo "${#failed_names[@]} phases failed in $SECONDS s${failed_names[*]:+: ${failed_names[*]}}"
  ((${#failed_names[@]} == 0))
}
