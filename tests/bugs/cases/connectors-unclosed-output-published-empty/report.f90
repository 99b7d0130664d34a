! A task writes its output file, and leaves the unit to be closed at the end of the program. The control closes it.
module tasks
  use reprise
  implicit none
contains
  subroutine write_report(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    integer :: unit
    logical :: should_close
    call reprise_get_argument(task, 1, should_close)
    call reprise_get_staging_path(task, path)
    open (newunit=unit, file=path)
    write (unit, '(i0)') 42
    if (should_close) close (unit)
  end subroutine
end module

program report
  use tasks
  implicit none
  character(8) :: mode
  call get_command_argument(1, mode)
  call reprise_initialize()
  call reprise_launch(reprise_define_task('write_report', write_report), argument1=(mode == 'control'), &
                      output_path='report.txt')
end program
