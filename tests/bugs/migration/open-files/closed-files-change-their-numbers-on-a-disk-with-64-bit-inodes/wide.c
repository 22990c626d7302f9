/* Preloaded into bindfs, spreads its inode numbers over all 64 bits. */
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <sys/stat.h>

#define SPREAD 0x9e3779b97f4a7c15

static int amend(int result, struct stat64 *file) {
    file->st_ino *= SPREAD;
    return result;
}

int __lxstat64(int version, const char *path, struct stat64 *file) { return amend(lstat64(path, file), file); }
int __fxstat64(int version, int descriptor, struct stat64 *file) { return amend(fstat64(descriptor, file), file); }

struct dirent64 *readdir64(DIR *directory) {
    struct dirent64 *(*next)(DIR *) = dlsym(RTLD_NEXT, "readdir64"), *entry = next(directory);
    if (entry) entry->d_ino *= SPREAD;
    return entry;
}

/* As a file system in the kernel does, this refuses an unknown request and writes nothing. */
int fuse_reply_err(void *request, int error);
int fuse_reply_ioctl(void *request, int result, const void *bytes, size_t length) { return fuse_reply_err(request, ENOTTY); }
