! Each task reads the first row of rate.txt as unit 10. The program closes that unit after the launch.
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
    call reprise_launch(reprise_define_task('read_rate', read_rate), argument1=mode == 'control', output_path=format_path(step))
    close (10)
  end do
  do step = 1, 10
    open (11, file=format_path(step), status='old', action='read')
    read (11, *) rate
    close (11)
    print '(i0)', rate
  end do
contains
  character(11) function format_path(index)
    integer, intent(in) :: index
    write (format_path, '(a,i2.2,a)') 'used_', index, '.txt'
  end function
end program
