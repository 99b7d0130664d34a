! Each step's task reads the first row of rate.txt as unit 10, and closes it only in the control. The program then
! writes a log with the same unit number, which in Fortran closes rate.txt. Nothing runs concurrently.
module rate_task
  use reprise
  implicit none
contains
  subroutine read_rate(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    logical :: should_close
    integer :: rate, unit
    call reprise_get_argument(task, 1, should_close)
    open (10, file='rate.txt', status='old', action='read')
    read (10, *) rate
    if (should_close) close (10)
    call reprise_get_staging_path(task, path)
    open (newunit=unit, file=path, action='write')
    write (unit, '(i0)') rate
    close (unit)
  end subroutine
end module

program read_rates
  use rate_task
  implicit none
  character(8) :: mode
  integer :: step, rate
  call get_command_argument(1, mode)
  call reprise_initialize()
  do step = 1, 10
    call reprise_launch(reprise_define_task('read_rate', read_rate), argument1=mode == 'control', output_path='used.txt')
    open (11, file='used.txt', status='old', action='read')
    read (11, *) rate
    close (11)
    print '(i0)', rate
    open (10, file='progress.txt', action='write')
    write (10, *) step
    close (10)
  end do
end program
