module table_tasks
  use reprise
  implicit none
contains
  ! Every third point leaves the unit open.
  subroutine sum_table(task)
    type(reprise_task), intent(in) :: task
    integer :: row, value, total
    open (10, file='table.txt', action='read', status='old')
    rewind (10)
    total = 0
    do row = 1, 2000
      read (10, *) value
      total = total + value
    end do
    if (mod(reprise_get_point(task), 3) /= 0) close (10)
    call reprise_set_result(task, total)
  end subroutine
end module

program read_table
  use table_tasks
  implicit none
  type(reprise_future) :: sums, total
  integer :: total_value
  call reprise_initialize()
  call reprise_launch(reprise_define_task('sum_table', sum_table, reprise_int32), point_count=16, result=sums)
  call reprise_reduce(reprise_sum, [sums], total)
  call reprise_wait(total, total_value)
  print '(i0)', total_value
end program
