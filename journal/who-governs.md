# Who governs
