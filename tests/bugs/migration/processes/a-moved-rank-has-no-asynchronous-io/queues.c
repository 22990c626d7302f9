// Uses Linux's asynchronous I/O through `syscall`, as libaio does.
#include "case.h"
#include <linux/aio_abi.h>
#include <sys/eventfd.h>

static aio_context_t queue;
static char text[8];
static struct iocb reading = {.aio_data = 2, .aio_lio_opcode = IOCB_CMD_PREAD, .aio_nbytes = 7, .aio_offset = 4};

static long submit(struct iocb *request) { return syscall(SYS_io_submit, queue, 1L, &request); }
static long collect(struct io_event *event, struct timespec *patience) { return syscall(SYS_io_getevents, queue, 1L, 1L, event, patience); }
static void *read_later(void *_) { return usleep(10000), submit(&reading), NULL; }

static void test(void) {
  ready();
  expect(!getenv("MOVES") || syscall(SYS_io_uring_setup, 8L, (char[120]){0}) < 0, "it has io_uring in a cloud");
  if (syscall(SYS_io_setup, 8L, &queue)) { expect(0, "io_setup: %m"); return; }
  int file = open("field", O_RDWR | O_CREAT, 0600), bell = eventfd(0, 0);
  struct iocb writing = {.aio_data = 1, .aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = file, .aio_buf = (size_t)"ocean",
                         .aio_nbytes = 5, .aio_offset = 3, .aio_flags = IOCB_FLAG_RESFD, .aio_resfd = bell};
  struct io_event event; eventfd_t rings; pthread_t thread;
  expect(submit(&writing) == 1, "io_submit: %m");
  expect(submit(&(struct iocb){.aio_fildes = 999}) < 0 && errno == EBADF, "a closed descriptor is taken");
  gate("queued", "go2");
  expect(!eventfd_read(bell, &rings) && rings == 1, "the eventfd has not counted the write");
  expect(collect(&event, NULL) == 1 && event.data == 1 && event.obj == (size_t)&writing && event.res == 5, "the write's event is wrong");
  expect(collect(&event, &(struct timespec){0, 1000000}) == 0, "an empty queue does not time out");
  reading.aio_fildes = file, reading.aio_buf = (size_t)text;
  must(!pthread_create(&thread, NULL, read_later, NULL));
  expect(collect(&event, NULL) == 1 && event.data == 2 && event.res == 4 && !strcmp(text, "cean"), "the read gives \"%s\"", text);
  expect(!pthread_join(thread, NULL) && !syscall(SYS_io_destroy, queue) && submit(&reading) < 0, "the queue outlasts io_destroy");
}
