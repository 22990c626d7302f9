# A dead rank's temporary files fail an elastic job

- Status: fixed
- Test: `faults_at_the_worst_instants_keep_the_promises_and_every_forgery_fails`
- Found by: the independent check (a model's), once a file that stays behind had become a failure
- Shows: a moved rank is killed, or leaves just as another dies. Its files stay on its last node, since "the job's console does not know the sender", and `run` exits with 1.
- Cause: the console vouched only for present seats, and the seat went before the delivery had ended.
- Fix: a rank's last seat counts while the job holds its node, and a leaver has departed only once its node has delivered.
