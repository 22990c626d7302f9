! Writes to every kind of unit from a threaded loop, and reads it all back.
program units
  implicit none
  integer :: step, steps, seen, unit, at, total
  logical :: stopping
  real(8) :: spent, spent_before = 0

  open (10, file='formatted')
  open (11, file='unformatted', form='unformatted')
  open (12, status='scratch', form='unformatted')
  open (13, file='direct', access='direct', recl=4)
  print '(a)', 'ready'
  flush (6)

  steps = 0
  stopping = .false.
  do while (.not. stopping)
    steps = steps + 1
    total = 0
    !$omp parallel do reduction(+:total) num_threads(2)
    do at = 1, 200000
      total = total + mod(at, 2)
    end do
    if (total /= 100000) error stop 'wrong sum'
    call cpu_time(spent)
    if (spent < spent_before) error stop 'cpu_time went back'
    spent_before = spent
    write (10, *) steps
    write (11) steps
    write (12) steps
    write (13, rec=steps) steps
    inquire (file='stop', exist=stopping)
  end do

  do unit = 10, 13
    if (unit < 13) rewind (unit)
    do step = 1, steps
      if (unit == 10) read (unit, *) seen
      if (unit == 11 .or. unit == 12) read (unit) seen
      if (unit == 13) read (unit, rec=step) seen
      if (seen /= step) error stop 'wrong record'
    end do
  end do
  print '(a)', 'ok'
end program
