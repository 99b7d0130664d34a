#pragma once

#include "files/server/file_view.hpp"

namespace reprise::files {

/// For rank 0, after its fast-forward. On separate disks, its machine may have the files of a previous job where the
/// former rank 0 had none. The fast-forward has hidden them, so nothing shows whether the program would have removed
/// them. Throws Error if there is such a file.
void refuse_leftover_files(FileView& view);

}  // namespace reprise::files
