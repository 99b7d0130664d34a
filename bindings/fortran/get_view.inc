! The body of each specific procedure of reprise_get_view.
type(reprise_task), intent(in), target :: task
integer, intent(in) :: index
integer(c_int), intent(in) :: privilege
type(c_view_layout), pointer :: views(:)
type(c_access_layout), pointer :: accesses(:)
integer(c_size_t) :: extents(rank(view))
type(c_ptr) :: address
logical :: is_valid

call c_f_pointer(task%views, views, [task%view_count])
call c_f_pointer(task%access_types, accesses, [task%view_count])
is_valid = index >= 1 .and. index <= task%view_count
if (is_valid) is_valid = accesses(index)%privilege == privilege .and. accesses(index)%value_type == value_type
if (is_valid) is_valid = .not. c_associated(accesses(index)%view_shape)
if (is_valid) then
  address = views(index)%address
else
  address = c_get_view(task, index - 1_c_size_t, privilege, value_type) ! Returns only for a padded tile.
end if
! An empty view must still be associated, or its SIZE is undefined.
if (.not. c_associated(address)) address = c_loc(task)
extents = 1
extents(1) = accesses(index)%element_size / (storage_size(view) / 8)
extents(size(extents)) = extents(size(extents)) * views(index)%element_count
call c_f_pointer(address, view, extents)
