/* Writes a file under a fast timer whose handler interrupts calls. No write may fail, and a read from
 * an empty pipe must. The handler is set before the line of input, and the writes come after it. */
#include <errno.h>
#include <fcntl.h>
#include <mpi.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>

static void tick(int signal) { (void)signal; }

int main(int count, char **arguments) {
  MPI_Init(&count, &arguments);
  struct sigaction action = {.sa_handler = tick}, seen;
  sigaction(SIGALRM, &action, NULL);
  puts("ready");
  fflush(stdout);
  getchar();

  int file = open("ticks", O_WRONLY | O_CREAT, 0644), ends[2], failures = 0;
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 200}, {0, 200}}, NULL);
  for (int at = 0; at < 20000; at++) failures += write(file, "x", 1) != 1;
  int interrupted = pipe(ends) == 0 && read(ends[0], &(char){0}, 1) < 0 && errno == EINTR;
  setitimer(ITIMER_REAL, &(struct itimerval){0}, NULL);
  sigaction(SIGALRM, NULL, &seen);
  int hidden = seen.sa_handler == tick && !(seen.sa_flags & SA_RESTART);
  printf("%d failures, interrupted %d, hidden %d\n", failures, interrupted, hidden);
  return MPI_Finalize();
}
