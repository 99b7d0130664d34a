! The specific procedures of reprise_get_grid_view. With an assumed rank, gfortran would warn each caller that its
! pointer is used uninitialized.

subroutine get_byte_grid1(task, index, privilege, view)
  integer(c_int8_t), pointer, intent(out) :: view(:)
  include 'get_grid_view.inc'
end subroutine

subroutine get_real32_grid1(task, index, privilege, view)
  real(c_float), pointer, intent(out) :: view(:)
  include 'get_grid_view.inc'
end subroutine

subroutine get_real64_grid1(task, index, privilege, view)
  real(c_double), pointer, intent(out) :: view(:)
  include 'get_grid_view.inc'
end subroutine

subroutine get_int32_grid1(task, index, privilege, view)
  integer(c_int32_t), pointer, intent(out) :: view(:)
  include 'get_grid_view.inc'
end subroutine

subroutine get_int64_grid1(task, index, privilege, view)
  integer(c_int64_t), pointer, intent(out) :: view(:)
  include 'get_grid_view.inc'
end subroutine

subroutine get_byte_grid2(task, index, privilege, view)
  integer(c_int8_t), pointer, intent(out) :: view(:, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_real32_grid2(task, index, privilege, view)
  real(c_float), pointer, intent(out) :: view(:, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_real64_grid2(task, index, privilege, view)
  real(c_double), pointer, intent(out) :: view(:, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_int32_grid2(task, index, privilege, view)
  integer(c_int32_t), pointer, intent(out) :: view(:, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_int64_grid2(task, index, privilege, view)
  integer(c_int64_t), pointer, intent(out) :: view(:, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_byte_grid3(task, index, privilege, view)
  integer(c_int8_t), pointer, intent(out) :: view(:, :, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_real32_grid3(task, index, privilege, view)
  real(c_float), pointer, intent(out) :: view(:, :, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_real64_grid3(task, index, privilege, view)
  real(c_double), pointer, intent(out) :: view(:, :, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_int32_grid3(task, index, privilege, view)
  integer(c_int32_t), pointer, intent(out) :: view(:, :, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_int64_grid3(task, index, privilege, view)
  integer(c_int64_t), pointer, intent(out) :: view(:, :, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_byte_grid4(task, index, privilege, view)
  integer(c_int8_t), pointer, intent(out) :: view(:, :, :, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_real32_grid4(task, index, privilege, view)
  real(c_float), pointer, intent(out) :: view(:, :, :, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_real64_grid4(task, index, privilege, view)
  real(c_double), pointer, intent(out) :: view(:, :, :, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_int32_grid4(task, index, privilege, view)
  integer(c_int32_t), pointer, intent(out) :: view(:, :, :, :)
  include 'get_grid_view.inc'
end subroutine

subroutine get_int64_grid4(task, index, privilege, view)
  integer(c_int64_t), pointer, intent(out) :: view(:, :, :, :)
  include 'get_grid_view.inc'
end subroutine
