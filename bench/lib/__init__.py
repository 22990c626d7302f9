"""What the benchmarks share. The commands in the folder above import these modules; none runs by itself."""
