/* For history.f90: a netCDF-4 file that stays open, grows by a record a step, and keeps a running sum. */
#include <netcdf.h>
#include <stdio.h>
#include <stdlib.h>

#define POINTS 20000

static void check(int status) {
  if (status == NC_NOERR) return;
  fprintf(stderr, "netCDF: %s\n", nc_strerror(status));
  exit(2);
}

/* A negative step closes the file. */
void add_record(int rank, int step, int value) {
  static int file, field, sum, points[POINTS];
  if (step < 0) return check(nc_close(file));
  if (step == 0) {
    char name[32];
    int dimensions[2];
    snprintf(name, sizeof name, "history.%d.nc", rank);
    check(nc_create(name, NC_NETCDF4 | NC_NOCLOBBER, &file));
    check(nc_def_dim(file, "time", NC_UNLIMITED, &dimensions[0]));
    check(nc_def_dim(file, "x", POINTS, &dimensions[1]));
    check(nc_def_var(file, "field", NC_INT, 2, dimensions, &field));
    check(nc_def_var_deflate(file, field, 1, 1, 1));
    check(nc_def_var(file, "sum", NC_INT, 0, NULL, &sum));
    check(nc_put_var_int(file, sum, &(int){0}));
  }
  int total;
  for (int at = 0; at < POINTS; at++) points[at] = value * at;
  check(nc_put_vara_int(file, field, (size_t[]){step, 0}, (size_t[]){1, POINTS}, points));
  check(nc_get_var_int(file, sum, &total));
  check(nc_put_var_int(file, sum, &(int){total + value}));
  check(nc_sync(file));
}
