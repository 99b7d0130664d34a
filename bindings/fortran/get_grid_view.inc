! The body of each specific procedure of reprise_get_grid_view.
type(reprise_task), intent(in) :: task
integer(c_int), intent(in) :: index, privilege

nullify (view)
call c_associate_grid_view(task, index, privilege, view)
