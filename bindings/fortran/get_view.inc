! The body of each specific procedure of reprise_get_view.
type(reprise_task), intent(in) :: task
integer, intent(in) :: index
integer(c_int), intent(in) :: privilege
integer(c_size_t) :: extents(rank(view))
type(c_ptr) :: address
address = c_get_view(task, index, privilege, value_type, extents, size(extents))
call c_f_pointer(address, view, extents)
