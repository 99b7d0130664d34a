! A task writes its output file, and leaves the unit to be closed at the end of the program.
module tasks
  use reprise
  implicit none
contains
  subroutine write_report(task)
    type(reprise_task), intent(in) :: task
    character(:), allocatable :: path
    call reprise_get_staging_path(task, path)
    open (10, file=path)
    write (10, '(i0)') 42
  end subroutine
end module

program report
  use tasks
  implicit none
  type(reprise_future) :: saved
  integer(8) :: position
  call reprise_initialize()
  call reprise_launch(reprise_define_task('write_report', write_report), output_path='report.txt')
  call reprise_request_checkpoint(saved)
  call reprise_wait(saved, position)
  print '(a)', 'saved'
  flush (6)
  call sleep(1)
end program
