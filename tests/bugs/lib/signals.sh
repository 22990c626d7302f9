# shellcheck shell=bash disable=SC2154
# For a job of python.sh on home-0 that has written the file `took` for a signal from outside. Source it after lab.sh.
. "$LIB/python.sh"

# Loses the node, unless this is the control. The file must stay, and the job must succeed or be kept.
outlives_loss() {
  appears . took || broken "the signal is not taken"
  control || lose home-0
  step pass
  finish_python
  cat "$TOP/log"
  [[ -e took ]] || wrong "status $status, and the file that was written for the signal is gone"
  ((status == 0 || status == 75)) || wrong "status $status"
  right
}

# For an ordinary day's job on home-2, which comes first. It must go on without that node, and leaves the lab to the next job.
rolls_back() {
  lose home-2
  step pass && appears . took
  finish_python
  cat "$TOP/log"
  [[ $status == 0 && -e took ]] || wrong "an ordinary job is not rolled back: status $status"
  rm took "$TOP/in" "$TOP/log"
}

# loses_taker KIND: the job's `command`, which is $pid on $node, gets an outsider's SIGUSR1 and ends with 10. Its rank writes a file for that,
# and the node is lost, unless this is the control. It leaves the lab to the next job.
dropped=
loses_taker() {
  on "$node" sh -c "kill -USR1 $pid" || broken "no signal"
  step "command.wait() == 10 and print(1, file=open('took', 'w', 1))" && appears . took || broken "the signal is not taken"
  control || lose "$node"
  step pass
  finish_python
  cat "$TOP/log"
  [[ -e took && $status =~ ^(0|75)$ ]] || dropped+=" $1 (status $status)"
  [[ $status != 75 ]] || cw cancel j
  rm -f took "$TOP/in" "$TOP/log"
}

none_dropped() {
  [[ $dropped ]] || right
  wrong "the file that was written for the signal is gone:$dropped"
}
