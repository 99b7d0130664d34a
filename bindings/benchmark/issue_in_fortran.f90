module fortran_stencil
  use, intrinsic :: iso_c_binding, only: c_double, c_int
  use reprise
  implicit none
contains
  subroutine mix_tiles(task)
    type(reprise_task), intent(in) :: task
    real(c_double), pointer :: left(:), tile(:), right(:), output(:)
    real(c_double) :: weight
    call reprise_get_view(task, 1, reprise_read, left)
    call reprise_get_view(task, 2, reprise_read, tile)
    call reprise_get_view(task, 3, reprise_read, right)
    call reprise_get_view(task, 4, reprise_write, output)
    call reprise_get_argument(task, 1, weight)
    output(1) = ((0.25 * left(1) + 0.5 * tile(1)) + 0.125 * right(1)) + weight
  end subroutine

  subroutine issue_in_fortran(input, output, tiles, tile_count, weight) bind(c)
    type(reprise_field), value :: input, output
    integer(c_int), value :: tile_count
    type(reprise_subset), intent(in) :: tiles(0:tile_count + 1)
    real(c_double), value :: weight
    type(reprise_task_type) :: mix_task
    integer :: t
    mix_task = reprise_define_task('mix_tiles_in_fortran', mix_tiles)
    do t = 1, tile_count
      call reprise_launch(mix_task, [reprise_access(input, tiles(t - 1), reprise_read), &
                                     reprise_access(input, tiles(t), reprise_read), &
                                     reprise_access(input, tiles(t + 1), reprise_read), &
                                     reprise_access(output, tiles(t), reprise_write)], weight)
    end do
  end subroutine
end module
